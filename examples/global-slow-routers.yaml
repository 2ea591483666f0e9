# Routers lose CPU time, as on a machine with a busy neighbor, and one worker stops.
# Idle workers hide the effect, so place the routers with a file from hosts/.
extends: global.yaml
name: global-slow-routers
duration_s: 330
events:
  - {at_s: 40, type: throttle, role: router, count: 1, cpu_share: 0.35, for_s: 60}
  - {at_s: 120, type: throttle, role: router, count: 2, workers: 1, cpu_share: 0.2, for_s: 50}
  - {at_s: 200, type: throttle, role: router, count: 1, cpu_share: 0.1, for_s: 30}
  - {at_s: 270, type: pause, role: router, count: 1, workers: 1, for_s: 20}
