# Example alert rules for a scrape job named "hmesh". docs/configuration.md describes the metrics.
groups:
  - name: hmesh
    rules:
      - alert: HmeshDown
        expr: up{job="hmesh"} == 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer." }

      - alert: HmeshNotReady
        expr: hmesh_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has not caught up with its site." }

      - alert: HmeshCutOff
        expr: hmesh_members_enrolled > 1 and hmesh_members_alive <= hmesh_members_enrolled / 2
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} reaches at most half of its site." }

      - alert: HmeshDiskRefusesEvents
        expr: hmesh_storage_failing + hmesh_storage_full > 0 or on (instance) increase(hmesh_drops_total{component="ingest", reason="disk"}[5m]) > 0
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is full, failing or over its budget." }

      - alert: HmeshArchiveFilling
        expr: hmesh_storage_filling_seconds > 0
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "The disk budget of {{ $labels.instance }} is used up in {{ $value | humanizeDuration }}." }

      # Not increase(): damage that is found during the start precedes the first scrape.
      - alert: HmeshDiskCorruptsData
        expr: hmesh_storage_corrupt_records_total > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} found {{ $value }} damaged records on its disk." }

      - alert: HmeshAlertStoreFailing
        expr: increase(hmesh_alerts_commit_failures_total[5m]) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} cannot store new alerts." }

      - alert: HmeshOutputFailing
        expr: hmesh_output_pending_alerts > 0 and increase(hmesh_output_failures_total[5m]) > 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} alerts at {{ $labels.instance }} have not reached an output." }

      - alert: HmeshOverloaded
        expr: increase(hmesh_drops_total{reason=~"over_capacity|udp_queue_full"}[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} receives more events than it can process." }

      - alert: HmeshPeersTooSlow
        expr: rate(hmesh_ingest_replication_wait_seconds_total[5m]) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} receives evidence faster than its peers can store it." }

      - alert: HmeshNoEvents
        expr: sum without (input) (increase(hmesh_ingest_accepted_events_total[1h])) == 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} receives no events." }

      - alert: HmeshRejectsEvents
        expr: sum without (reason) (rate(hmesh_ingest_rejected_events_total[15m])) > 0.05 * rate(hmesh_ingest_accepted_events_total[15m])
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} rejects over 5% of its {{ $labels.input }} input." }

      - alert: HmeshFileUnreadable
        expr: increase(hmesh_drops_total{reason="file_unreadable"}[5m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations: { summary: "A file input of {{ $labels.instance }} is missing or unreadable; see its log." }

      - alert: HmeshSourceClockSkew
        expr: abs(hmesh_source_clock_skew_seconds) > 600
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "The timestamps of {{ $labels.host }} are {{ $value | humanizeDuration }} off." }

      - alert: HmeshUplinkBacklog
        expr: hmesh_uplink_backlog_entries > 100000
        for: 1h
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} entries at {{ $labels.instance }} wait for the satellite link." }

      - alert: HmeshUplinkDown
        expr: hmesh_uplink_contact_age_seconds > 6 * 3600
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} last heard the shore {{ $value | humanizeDuration }} ago." }

      - alert: HmeshMeshProblem
        expr: hmesh_mesh_problem{kind!~"no_route|dial_unanswered"} == 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} reports {{ $labels.kind }} {{ $labels.subject }}." }

      # A vessel's outage is left to HmeshUplinkDown.
      - alert: HmeshSiteUnreachable
        expr: hmesh_mesh_problem{kind="dial_unanswered"} == 1 unless on (instance) hmesh_uplink_contact_age_seconds > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} gets no answer from {{ $labels.subject }}." }

      # These three are from the console, so they cover sites whose nodes are not scraped.
      - alert: HmeshShoreSiteSilent
        expr: hmesh_site_connected{uplink="terrestrial"} == 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The console does not hear {{ $labels.site }}." }

      - alert: HmeshVesselSilent
        expr: hmesh_site_connected{uplink="satellite"} == 0
        for: 6h
        labels: { severity: warning }
        annotations: { summary: "The console has not heard {{ $labels.site }} for 6 hours." }

      # Every syslog feed has programs that no format knows, so unrecognised_lines is no fault.
      - alert: HmeshSiteProblem
        expr: hmesh_site_problems{kind!~"no_route|dial_unanswered|unrecognised_lines"} > 0
        for: 30m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.site }} reports {{ $labels.kind }}; see the fleet page." }

      - alert: HmeshFalseSignature
        expr: increase(hmesh_signature_failures_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} received altered or forged evidence." }

      - alert: HmeshCertificateExpires
        expr: hmesh_certificate_expiry_timestamp_seconds - time() < 90 * 86400
        labels: { severity: warning }
        annotations: { summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}." }
