# For `spotmesh simulate`: two days of daily traffic, on markets that replay synthetic traces.
# Zones of one region that share a trace also share its offset, so they lose capacity together.
extends: global.yaml
name: global-traces
duration_s: 172800
regions:
  aws-virginia:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 144226}
      b: {trace: traces/volatile.json, trace_offset_s: 144226}
      c: {trace: traces/stable.json, trace_offset_s: 144226}
  aws-oregon:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 224257}
      b: {trace: traces/variable.json, trace_offset_s: 224257}
      c: {trace: traces/volatile.json, trace_offset_s: 224257}
  aws-ireland:
    zones:
      a: {trace: traces/stable.json, trace_offset_s: 352092}
      b: {trace: traces/volatile.json, trace_offset_s: 352092}
  aws-tokyo:
    zones:
      a: {trace: traces/variable.json, trace_offset_s: 7955}
      b: {trace: traces/variable.json, trace_offset_s: 7955}
  gcp-virginia:
    zones:
      a: {trace: traces/stable.json, trace_offset_s: 333888}
      b: {trace: traces/stable.json, trace_offset_s: 333888}
      c: {trace: traces/volatile.json, trace_offset_s: 333888}
  gcp-oregon:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 285048}
      b: {trace: traces/volatile.json, trace_offset_s: 285048}
  gcp-groningen:
    zones:
      a: {trace: traces/variable.json, trace_offset_s: 288748}
      b: {trace: traces/volatile.json, trace_offset_s: 288748}
      c: {trace: traces/stable.json, trace_offset_s: 288748}
  gcp-tokyo:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 140563}
      b: {trace: traces/stable.json, trace_offset_s: 140563}
  azure-virginia:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 526214}
      b: {trace: traces/variable.json, trace_offset_s: 526214}
      c: {trace: traces/volatile.json, trace_offset_s: 526214}
  azure-quincy:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 9176}
      b: {trace: traces/stable.json, trace_offset_s: 9176}
      c: {trace: traces/stable.json, trace_offset_s: 9176}
  azure-amsterdam:
    zones:
      a: {trace: traces/volatile.json, trace_offset_s: 459614}
      b: {trace: traces/stable.json, trace_offset_s: 459614}
  azure-tokyo:
    zones:
      a: {trace: traces/stable.json, trace_offset_s: 182595}
      b: {trace: traces/variable.json, trace_offset_s: 182595}
traffic:
  requests_per_s: [
    [0, 11000], [10800, 9000], [21600, 11000], [43200, 22000], [54000, 25000], [64800, 22000],
    [86400, 11000], [97200, 9000], [108000, 11000], [129600, 21000], [140400, 24000], [151200, 21000],
    [172800, 11000]]
