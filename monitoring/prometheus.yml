global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: weft
    file_sd_configs:
      - files: [prometheus.json] # from weft init; it labels each node with its name, role, zone and group, and has its token
    # Better, since healing adds nodes: run "weft targets" on this machine, and have this in place of the two lines above.
    # http_sd_configs:
    #   - url: http://127.0.0.1:7099/
