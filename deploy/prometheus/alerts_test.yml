rule_files: [alerts.yml]
evaluation_interval: 10s

tests:
  - name: one stuck validator is not a stalled log, but all of them are
    interval: 10s
    input_series:
      - {series: 'tidewater_height{instance="a"}', values: 5x60}
      - {series: 'tidewater_height{instance="b"}', values: 0+10x30 300x30}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="LogStalled"}', eval_time: 4m, exp_samples: []}
      - expr: count(ALERTS{alertname="LogStalled", alertstate="firing"})
        eval_time: 6m10s
        exp_samples: [{value: 1}]

  - name: the late committee is named, and no other
    interval: 10s
    input_series:
      - {series: 'tidewater_slots_total{instance="a", committee="3", kind="batch"}', values: 0+25x60}
      - {series: 'tidewater_slots_total{instance="a", committee="3", kind="fence"}', values: 0+25x60}
      - {series: 'tidewater_slots_total{instance="a", committee="4", kind="batch"}', values: 0+49x60}
      - {series: 'tidewater_slots_total{instance="a", committee="4", kind="fence"}', values: 0+1x60}
    promql_expr_test:
      - expr: count by (committee) (ALERTS{alertname="CommitteeFenced", alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{committee="3"}', value: 1}]

  - name: a committee is stalled only if every validator says so
    interval: 1m
    input_series:
      - {series: 'tidewater_stalled{instance="a", committee="3"}', values: 1x10}
      - {series: 'tidewater_stalled{instance="b", committee="3"}', values: 1x10}
      - {series: 'tidewater_stalled{instance="a", committee="4"}', values: 0x10}
      - {series: 'tidewater_stalled{instance="b", committee="4"}', values: 1x10}
    promql_expr_test:
      - expr: count by (committee) (ALERTS{alertname="CommitteeStalled", alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{committee="3"}', value: 1}]

  - name: kept evidence pages for an hour, and not for ever
    interval: 1m
    input_series:
      - {series: 'tidewater_evidence{instance="a"}', values: 0x10 1x100}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="Equivocation"}', eval_time: 5m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="Equivocation"})', eval_time: 12m, exp_samples: [{value: 1}]}
      - {expr: 'ALERTS{alertname="Equivocation"}', eval_time: 90m, exp_samples: []}

  - name: a disk that is nearly full or fills quickly is named, and one that fills slowly is not
    interval: 1m
    input_series:
      - {series: 'tidewater_disk_size_bytes{instance="full"}', values: 10000x60}
      - {series: 'tidewater_disk_free_bytes{instance="full"}', values: 900x60}
      - {series: 'tidewater_disk_size_bytes{instance="quick"}', values: 10000x60}
      - {series: 'tidewater_disk_free_bytes{instance="quick"}', values: 9000-20x60}
      - {series: 'tidewater_disk_size_bytes{instance="slow"}', values: 10000x60}
      - {series: 'tidewater_disk_free_bytes{instance="slow"}', values: 9000-5x60}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="DiskFilling", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{labels: '{instance="full"}', value: 1}, {labels: '{instance="quick"}', value: 1}]

  - name: a healthy network raises nothing if it is scraped every minute, with gaps
    interval: 1m
    input_series:
      - {series: 'tidewater_height{instance="a"}', values: 0+600x10 stale _ 7800+600x10}
      - {series: 'tidewater_known_height{instance="a"}', values: 0+600x10 stale _ 7800+600x10}
      - {series: 'tidewater_height{instance="b"}', values: 500+600x23} # as if it were scraped 50 s later
      - {series: 'tidewater_known_height{instance="b"}', values: 500+600x23}
      - {series: 'tidewater_gateway_ready{instance="g"}', values: 1x10 stale 0 1x10} # a restart
      - {series: 'up{job="tidewater-gateway", instance="g"}', values: 1x10 0 1x11}
      - {series: 'up{job="tidewater-validator", instance="a"}', values: 1x10 0 0 1x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 23m, exp_samples: []}

  - name: a stuck validator is not a stalled log while the other's scrapes are missed
    interval: 1m
    input_series:
      - {series: 'tidewater_height{instance="a"}', values: 5x20}
      - {series: 'tidewater_height{instance="b"}', values: 0+60x10 stale _ 780+60x10}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="LogStalled"}[1h])', eval_time: 20m, exp_samples: []}

  - name: lasting faults fire although only one scrape in three minutes succeeds
    interval: 1m
    input_series:
      - {series: 'tidewater_height{instance="a"}', values: &one 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _ 1 stale _}
      - {series: 'tidewater_known_height{instance="a"}', values: &rising 200 stale _ 300 stale _ 400 stale _ 500 stale _ 600 stale _ 700 stale _}
      - {series: 'tidewater_voting{instance="a"}', values: &zero 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _ 0 stale _}
      - {series: 'tidewater_connections{instance="a", role="validator"}', values: *zero}
      - {series: 'tidewater_stalled{instance="a", committee="0"}', values: *one}
      - {series: 'tidewater_slots_total{instance="a", committee="0", kind="fence"}', values: *rising}
      - {series: 'tidewater_evidence{instance="a"}', values: *one}
      - {series: 'tidewater_disk_free_bytes{instance="a"}', values: *zero}
      - {series: 'tidewater_disk_size_bytes{instance="a"}', values: *one}
      - {series: 'tidewater_seal_wait_seconds_bucket{instance="a", le="5"}', values: *zero}
      - {series: 'tidewater_seal_wait_seconds_bucket{instance="a", le="+Inf"}', values: *rising}
      - {series: 'tidewater_fsync_seconds_bucket{instance="a", le="5"}', values: *zero}
      - {series: 'tidewater_fsync_seconds_bucket{instance="a", le="+Inf"}', values: *rising}
      - {series: 'tidewater_gateway_wait_seconds_bucket{instance="g", le="5"}', values: *zero}
      - {series: 'tidewater_gateway_wait_seconds_bucket{instance="g", le="+Inf"}', values: *rising}
      - {series: 'tidewater_gateway_entries_total{instance="g", status="refused"}', values: *rising}
      - {series: 'tidewater_gateway_ready{instance="g"}', values: *zero}
      - {series: 'tidewater_fleet_margin{instance="a"}', values: *zero}
      - {series: 'tidewater_fleet_absent{instance="a"}', values: *one}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_hold", outcome="lapsed"}', values: *rising}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_hold", outcome="posted"}', values: *zero}
      - {series: 'tidewater_gateway_suspended{instance="g"}', values: *one}
      - {series: 'tidewater_gateway_directory_unusable{instance="g"}', values: *one}
      - {series: 'tidewater_gateway_webhooks_failing{instance="g"}', values: *one}
      - {series: 'tidewater_gateway_certificate_start_seconds{instance="g"}', values: *zero}
      - {series: 'tidewater_gateway_certificate_expiry_seconds{instance="g"}', values: *one}
      - {series: 'up{job="tidewater-gateway", instance="h"}', values: 0x17}
      - {series: 'up{job="tidewater-validator", instance="b"}', values: 0x17}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 17m, exp_samples: [{value: 22}]} # every rule but FleetMarginLow, which FleetMarginGone replaces

  - name: old evidence does not page an hour after a gap
    interval: 1m
    input_series:
      - {series: 'tidewater_evidence{instance="a"}', values: 1x70 stale _x20 1x80}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="Equivocation"}[95m])', eval_time: 160m, exp_samples: []}

  - name: a validator that died in a blackout does not hide it
    interval: 10s
    input_series:
      - {series: 'tidewater_height{instance="a"}', values: 1+10x30 stale}
      - {series: 'tidewater_height{instance="b"}', values: 0+10x30 300x30}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="LogStalled", alertstate="firing"})', eval_time: 6m10s, exp_samples: [{value: 1}]}

  - name: a certificate gets a ticket before it pages, and a gateway without one gets neither
    interval: 1m
    input_series:
      - {series: 'tidewater_gateway_certificate_start_seconds{instance="g"}', values: 0x110}
      - {series: 'tidewater_gateway_certificate_expiry_seconds{instance="g"}', values: 6000x110}
      - {series: 'tidewater_gateway_certificate_start_seconds{instance="plain"}', values: 0x110}
      - {series: 'tidewater_gateway_certificate_expiry_seconds{instance="plain"}', values: 0x110}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 89m, exp_samples: []}
      - {expr: 'count by (severity) (ALERTS{alertstate="firing"})', eval_time: 99m, exp_samples: [{labels: '{severity="ticket"}', value: 1}]}
      - {expr: 'count(ALERTS{alertstate="firing", severity="page"})', eval_time: 101m, exp_samples: [{value: 1}]}

  - name: half of the margin gets a ticket, and a validator that does not know it changes nothing
    interval: 1m
    input_series:
      - {series: 'tidewater_fleet_margin{instance="a"}', values: 5x15 4x15}
      - {series: 'tidewater_fleet_absent{instance="a"}', values: 4x15 5x15}
      - {series: 'tidewater_fleet_margin{instance="b"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
      - {series: 'tidewater_fleet_absent{instance="b"}', values: NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - {expr: 'count(ALERTS)', eval_time: 15m, exp_samples: []}
      - {expr: 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 30m, exp_samples: [{labels: '{alertname="FleetMarginLow"}', value: 1}]}

  - name: a few failures page nobody, and busy transfers hide no lapses
    interval: 10s
    input_series:
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_transfer", outcome="posted"}', values: 0+1000x120}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_transfer", outcome="insufficient_funds"}', values: 0+100x120}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_hold", outcome="posted"}', values: 0+10x60 600x60}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="sent_hold", outcome="lapsed"}', values: 0x60 0+10x60}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="received_hold", outcome="posted"}', values: 0x120}
      - {series: 'tidewater_gateway_outcomes_total{instance="g", flow="received_hold", outcome="released"}', values: 0x20 3x100}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS[10m])', eval_time: 10m, exp_samples: []}
      - {expr: 'count by (flow) (ALERTS{alertstate="firing"})', eval_time: 12m30s, exp_samples: [{labels: '{flow="sent_hold"}', value: 1}]}

  - name: the last margin of a validator that has died or is cut off does not delay the page
    interval: 10s
    input_series:
      - {series: 'tidewater_fleet_margin{instance="sound"}', values: 1x8 0x30}
      - {series: 'tidewater_fleet_margin{instance="dead"}', values: 1x5 stale}
      - {series: 'tidewater_fleet_margin{instance="cut"}', values: 1x6 NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN NaN}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FleetMarginGone", alertstate="firing"})', eval_time: 2m20s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="FleetMarginGone", alertstate="firing"})', eval_time: 2m30s, exp_samples: [{value: 1}]}

  - name: nor does it if the scrapes are a minute apart
    interval: 1m
    input_series:
      - {series: 'tidewater_fleet_margin{instance="sound"}', values: 1x2 0x10}
      - {series: 'tidewater_fleet_margin{instance="dead"}', values: 1x2 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="FleetMarginGone", alertstate="firing"})', eval_time: 4m10s, exp_samples: [{value: 1}]}

  - name: validators that are all down page within a minute, and one of two does not
    interval: 10s
    input_series:
      - {series: 'up{job="tidewater-validator", instance="a"}', values: 1x5 0x60}
      - {series: 'up{job="tidewater-validator", instance="b"}', values: 1x29 0x36}
      - {series: 'tidewater_height{instance="a"}', values: 0+10x5 stale}
      - {series: 'tidewater_height{instance="b"}', values: 0+10x29 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{severity="page"}[10m])', eval_time: 5m20s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="LogStalled", alertstate="firing"})', eval_time: 6m, exp_samples: [{value: 1}]}

  - name: an only validator may miss two scrapes that are a minute apart, and not three
    interval: 1m
    input_series:
      - {series: 'up{job="tidewater-validator", instance="a"}', values: 1x3 0 0 1x5 0x5}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{severity="page"}[1h])', eval_time: 13m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="LogStalled", alertstate="firing"})', eval_time: 14m30s, exp_samples: [{value: 1}]}
