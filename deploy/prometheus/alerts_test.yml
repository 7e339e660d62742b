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
