# Each of three playlist relays is frozen, killed or cut off, and then the leader dies. No channel enters at a relay. It fits four cores.
warmup_s: 5
duration_s: 40
settle_s: 0
network: {gateways: 14, ledgers: 3, playlist_groups: 1, referees: 1, referee_slots: 64, rules: {round_ms: 2000, book_rounds: 30, gateways_per_worker: 4}}
gateway: {memory_mb: 512}
accounts: {main: {count: 4}}
channels: {main: {count: 60, gateways: [2, 4, 5, 7]}}
operators: {count: 10}
workers: {normal: {count: 30}}
viewers: {count: 60, fetch_all: true, oldest_share: 0}
faults:
  frozen: {do: [pause], on: [gateway-10], at_s: 3, for_s: 7}
  dead: {do: [kill], on: [gateway-1], at_s: 12, for_s: 5}
  cut: {do: [cut], on: [gateway-3], from: [all-ledger], at_s: 20, for_s: 6}
  leader: {do: [kill], on: [ledger-1], at_s: 29, for_s: 5}
targets:
  incomplete: {max: 0}
  players.stalls: {max: 0}
