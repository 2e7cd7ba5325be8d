# Half of the fleet falls silent. Meanwhile as many channels again arrive, with readers that redial, and a gateway dies.
extends: real-size-base.yaml
channels:
  main: {count: 40}
  flood: {count: 40, bytes: 1500000, arrive_s: {min: 14, max: 14.5}, leave_s: 40}
workers:
  normal: {count: 5}
  leavers: {count: 5, operators: 1}
observer: {redial_s: 1}
faults:
  silent: {do: [pause], on: [workers.leavers], at_s: 10, for_s: 25}
  lost: {do: [kill], on: [gateway-1], at_s: 20, for_s: 5}
targets:
  incomplete: null
  lost: {max: 0}
  on-air: {field: refused, max: 0, channels: main}
  after: {field: incomplete, max: 0, from_s: 45}
