# "page" means that money is not moving, that one more fault would stop it, or that someone lies. "ticket" means that margin is being used up.
# The thresholds suit the default round of 50 ms and epochs of a minute. docs/operate/recovery.md explains the remedies.
# They hold for scrapes up to a minute apart, of which two in a row may be missed. A missed scrape ends a series, and would
# restart the wait of "for", so gauges are read with last_over_time, and a short rate has the irate of the last two samples behind it.
groups:
  - name: tidewater-network
    rules:
      - alert: LogStalled
        # An idle network still seals a heartbeat every second. A validator stands still if its last two samples agree, and all of 40 s.
        # That counts only if no other has lately been seen well ahead of it.
        # Validators that are all down have seen no seal either: each has failed all its scrapes of 40 s, and at least three.
        expr: >-
          max(
            idelta(tidewater_height[7m]) == 0 unless changes(tidewater_height[40s]) > 0
            and last_over_time(tidewater_height[3m]) + 5 >= scalar(max(last_over_time(tidewater_height[3m])))
          )
          or max(max_over_time(up{job="tidewater-validator"}[40s]) or up{job="tidewater-validator"}) == 0
          and min(count_over_time(up{job="tidewater-validator"}[185s]) - sum_over_time(up{job="tidewater-validator"}[185s])) > 2
        for: 20s
        labels: {severity: page}
        annotations:
          summary: None of your validators has seen a seal for a minute.
          action: If they are down, start them. Otherwise ask another operator whether it is the fleet or your network. After a blackout, follow the guide.

      - alert: FleetMarginGone
        # Any one validator shows the whole fleet's margin. One that does not know it gives NaN, which max passes over.
        # The newest samples decide, or the last word of one that has died would count for three minutes.
        expr: >-
          (
            max(last_over_time(tidewater_fleet_margin[25s])) > -Inf
            or max(last_over_time(tidewater_fleet_margin[65s])) > -Inf
            or max(last_over_time(tidewater_fleet_margin[3m]))
          ) <= 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: The fleet has no validator to spare, so one more fault stops the log.
          action: Stop all maintenance. tidewater_validator_absent names those that have not voted, so call their operators.

      - alert: FleetMarginLow
        expr: min(last_over_time(tidewater_fleet_absent[3m])) >= (max(last_over_time(tidewater_fleet_margin[3m])) > 0)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} validators do not vote, which is at least half of those that the fleet can spare."
          action: tidewater_validator_absent names them. Have their operators start them, or remove them by an amendment.

      - alert: CommitteeFenced
        expr: >-
          max by (committee) (
            sum by (instance, committee) (rate(tidewater_slots_total{kind!="batch"}[2m]) or irate(tidewater_slots_total{kind!="batch"}[7m]))
            / sum by (instance, committee) (rate(tidewater_slots_total[2m]) or irate(tidewater_slots_total[7m]))
          ) > 0.2
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: Committee {{ $labels.committee }} misses over a fifth of its slots, so their transfers wait longer.
          action: The console shows its leader, and which of its members are down.

      - alert: CommitteeStalled
        expr: min by (committee) (last_over_time(tidewater_stalled[3m])) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Committee {{ $labels.committee }} has ordered nothing for five minutes, and others do its work.
          action: It probably lacks a quorum. The console shows which of its members are down.

      - alert: SealsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidewater_seal_wait_seconds_bucket[5m]) or irate(tidewater_seal_wait_seconds_bucket[7m]))) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: One block in a hundred waits over a second for its seal.
          action: Look for fences, changes of view and slow disks on the dashboard.

      - alert: Equivocation
        expr: >-
          last_over_time(tidewater_evidence[1h])
          > (last_over_time(tidewater_evidence[7d] offset 1h) or last_over_time(tidewater_evidence[1h]) * 0)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds new proof that a leader signed two proposals."
          action: Run tidewater evidence --status {{ $labels.instance }}, and have the signer re-keyed or removed.

  - name: tidewater-validator
    rules:
      - alert: ValidatorDown
        expr: up{job="tidewater-validator"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Read its last log line. It stops on purpose when its disk fails or fills.

      - alert: ValidatorNotVoting
        expr: max_over_time(tidewater_voting[10m]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} runs but does not vote."
          action: If its missing chunks fall, it is catching up. If not, check that its key is in the roster and that it has peers.

      - alert: ValidatorLagging
        # Validators are scraped at different moments, so one is compared only with what the others knew before its own scrape.
        expr: >-
          last_over_time(tidewater_known_height[3m]) - last_over_time(tidewater_height[3m]) > 150
          or scalar(max(last_over_time(tidewater_known_height[3m] offset 3m))) - last_over_time(tidewater_height[3m]) > 150
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} stays over 150 seals behind."
          action: Check its CPU, disk and network.

      - alert: ValidatorIsolated
        expr: last_over_time(tidewater_connections{role="validator"}[3m]) == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is connected to no validator."
          action: Check the firewall, and that it has not been removed or re-keyed.

      - alert: DiskSlow
        expr: histogram_quantile(0.99, rate(tidewater_fsync_seconds_bucket[5m]) or irate(tidewater_fsync_seconds_bucket[7m])) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} takes over 100 ms to sync, and every vote waits for that."
          action: Give it a disk of its own, or a faster one.

      - alert: DiskFilling
        expr: >-
          last_over_time(tidewater_disk_free_bytes[3m]) < last_over_time(tidewater_disk_size_bytes[3m]) / 10
          or predict_linear(tidewater_disk_free_bytes[1h], 12 * 3600) < 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under a tenth of its disk left, or will fill it within 12 hours."
          action: Enlarge the disk, or set retention to prune old blocks. Never delete files by hand. It stops when a write fails.

  - name: tidewater-gateway
    rules:
      - alert: GatewayDown
        # One missed scrape pages nobody.
        expr: >-
          up{job="tidewater-gateway"} == 0
          and count_over_time(up{job="tidewater-gateway"}[125s]) - sum_over_time(up{job="tidewater-gateway"}[125s]) > 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          action: Start it or a standby, and send every unanswered transfer again with the same key.

      - alert: GatewayNotReady
        expr: last_over_time(tidewater_gateway_ready[3m]) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} runs, but cannot be used."
          action: Its /readyz says why. After a rotation, restart it with the present key. Meanwhile, send its work to another gateway.

      - alert: PaymentsFailing
        # Each flow is judged by itself, so that plain transfers cannot hide instant payments. If your holds are meant to lapse or
        # be refused, as those of cards may be, leave out those outcomes wherever this has outcome!="posted".
        expr: >-
          sum by (instance, flow) (rate(tidewater_gateway_outcomes_total{outcome!="posted"}[2m]) or irate(tidewater_gateway_outcomes_total{outcome!="posted"}[7m]))
          > sum by (instance, flow) (rate(tidewater_gateway_outcomes_total{outcome="posted"}[2m]) or irate(tidewater_gateway_outcomes_total{outcome="posted"}[7m]))
          and sum by (instance, flow) (increase(tidewater_gateway_outcomes_total{outcome!="posted"}[7m])) >= 5
        for: 1m
        labels: {severity: page}
        annotations:
          summary: At {{ $labels.instance }}, most payments of the flow {{ $labels.flow }} fail.
          action: The label outcome of tidewater_gateway_outcomes_total says why. If received holds lapse, your own system is not answering.

      - alert: ProcessorSuspended
        expr: last_over_time(tidewater_gateway_suspended[3m]) == 1
        labels: {severity: page}
        annotations:
          summary: The processor of {{ $labels.instance }} is suspended, so it can neither be paid nor pay anyone but the authority.
          action: Ask the operators why. Only they can reinstate it.

      - alert: DirectoryUnusable
        expr: last_over_time(tidewater_gateway_directory_unusable[3m]) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} routes by an earlier directory, and would not start again."
          action: Its log says what is wrong with the file. Mend that; it needs no restart.

      - alert: CertificateInvalid
        expr: >-
          (last_over_time(tidewater_gateway_certificate_expiry_seconds[3m]) > 0) < time()
          or last_over_time(tidewater_gateway_certificate_start_seconds[3m]) > time()
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} serves a TLS certificate that has expired, or is not valid yet."
          action: Replace the files of --tls-cert and --tls-key. It needs no restart, and its log says if it cannot use them.

      - alert: CertificateExpiring
        expr: >-
          (last_over_time(tidewater_gateway_certificate_expiry_seconds[3m]) > 0) - time()
          < clamp_max((last_over_time(tidewater_gateway_certificate_expiry_seconds[3m])
          - last_over_time(tidewater_gateway_certificate_start_seconds[3m])) / 10, 14 * 86400)
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The TLS certificate of {{ $labels.instance }} has under 14 days and a tenth of its life left.
          action: Renew it.

      - alert: WebhookFailing
        expr: last_over_time(tidewater_gateway_webhooks_failing[3m]) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot deliver a webhook's events."
          action: Its log says which, and why. It keeps trying, and skips nothing.

      - alert: ReceiptsSlow
        expr: histogram_quantile(0.99, rate(tidewater_gateway_wait_seconds_bucket[2m]) or irate(tidewater_gateway_wait_seconds_bucket[7m])) > 2
        for: 2m
        labels: {severity: page}
        annotations:
          summary: At {{ $labels.instance }}, one request in a hundred waits over 2 s for its receipts.
          action: The console says whether the log is late. If it is not, check that only one gateway gets this processor's work.

      - alert: GatewayRefusing
        expr: (rate(tidewater_gateway_entries_total{status="refused"}[2m]) or irate(tidewater_gateway_entries_total{status="refused"}[7m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps turning entries away."
          action: More is offered than the log takes, or the access log cannot be written. If the log is on time, raise --max-pending.
