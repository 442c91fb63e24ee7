# Example Prometheus alert rules. They assume one mesh, scraped by a job named "pathmesh".
groups:
  - name: pathmesh
    rules:
      - alert: PathmeshGatewayDown
        expr: up{job="pathmesh"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} is down."}
      - alert: PathmeshGatewayNotReady
        expr: pathmesh_not_ready == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Gateway {{ $labels.instance }} is not ready: {{ $labels.cause }}."}
      - alert: PathmeshServiceWithdrawn
        expr: pathmesh_service_state{state=~"unhealthy|unroutable"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Service {{ $labels.service }} is {{ $labels.state }} at {{ $labels.instance }}."}
      - alert: PathmeshFlowsRefused
        expr: rate(pathmesh_flow_decisions_total{reason=~"unreachable|shed"}[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} refuses flows as {{ $labels.reason }}."}
      - alert: PathmeshNoReplicaLeader
        expr: absent(pathmesh_replica_leader == 1)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "No replica leads, so edits are refused. Routing continues."}
      - alert: PathmeshUplinkDown
        expr: pathmesh_uplink_up == 0 unless pathmesh_uplink_drained == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Uplink {{ $labels.uplink }} of {{ $labels.instance }} is down."}
      - alert: PathmeshUplinkLeftDrained
        expr: pathmesh_uplink_drained == 1
        for: 12h
        labels: {severity: warning}
        annotations: {summary: "Uplink {{ $labels.uplink }} of {{ $labels.instance }} has been drained for 12 hours."}
      - alert: PathmeshMeteredUplinkInUse
        expr: pathmesh_uplink_flows > 0 and pathmesh_uplink_metered == 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has carried flows on metered uplink {{ $labels.uplink }} for 30 minutes."}
      - alert: PathmeshUplinkLossy
        expr: avg_over_time(pathmesh_uplink_loss_ratio[5m]) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Uplink {{ $labels.uplink }} of {{ $labels.instance }} loses {{ $value | humanizePercentage }} of packets."}
      - alert: PathmeshFlowsOutOfSLA
        expr: rate(pathmesh_out_of_sla_flow_seconds_total[5m]) / rate(pathmesh_flow_seconds_total[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.policy }} flows at {{ $labels.instance }} are out of SLA {{ $value | humanizePercentage }} of the time."}
      - alert: PathmeshConfigurationBehind
        expr: pathmesh_config_version < scalar(max(pathmesh_config_version offset 2m))
        for: 3m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is behind the mesh, at version {{ $value }}."}
      - alert: PathmeshGatewayOverloaded
        expr: increase(pathmesh_stalls_total[10m]) > 3 or rate(pathmesh_control_drops_total{direction="received"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} stalls or overflows its socket buffers."}
  # These need one target instead of every gateway: /metrics/fleet, scraped by a job named "pathmesh-fleet".
  - name: pathmesh-fleet
    rules:
      - alert: PathmeshFleetUnknown
        expr: absent(up{job="pathmesh-fleet"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "No gateway reports the fleet."}
      - alert: PathmeshSiteDown
        expr: max by (site, region) (pathmesh_fleet_site_up) == 0
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Site {{ $labels.site }} in {{ $labels.region }} is down or cut off."}
      - alert: PathmeshSiteNotReady
        expr: max by (site, cause) (pathmesh_fleet_site_not_ready)
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Site {{ $labels.site }} is not ready: {{ $labels.cause }}."}
      - alert: PathmeshSharedFault
        expr: max by (scope, region, carrier, symptom) (pathmesh_fleet_suspected_fault)
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Suspected {{ $labels.scope }} fault: {{ $labels.symptom }} at {{ $labels.carrier }} {{ $labels.region }}."}
