create domain account as text check (value ~ '^[0-9]+:[0-9]+$');

create table outbox (
    id        bigint generated always as identity primary key,
    key       uuid not null unique default gen_random_uuid(),
    payer     account not null,
    payee     account not null check (payee <> payer),
    amount    bigint not null check (amount > 0),
    reference text check (octet_length(reference) <= 64),
    -- The relay fills these in.
    status    text,
    outcome   text,
    position  bigint,
    problem   text
);
create index outbox_unanswered on outbox (id) where status is null;

-- A position names one event of the ledger, so a repeat changes nothing.
create table inbox (
    position bigint primary key,
    event    jsonb not null
);
-- Any payer's text must fit. Outside UTF-8, jsonb refuses some characters, but json keeps their escapes.
do $$ begin
    if getdatabaseencoding() <> 'UTF8' then
        alter table inbox alter event type json;
    end if;
end $$;
