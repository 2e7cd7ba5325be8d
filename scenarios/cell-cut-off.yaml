# As money-outage, but the money group lives on and draws, and only staff can reach it. That begins 40 s before the first
# books of the small accounts are drawn, so their tickets are in the cell at the draw. It takes 26 minutes.
extends: money-outage.yaml
duration_s: 860
channels:
  late: {arrive_s: {min: 610, max: 620}}
  suspended: {suspend_at_s: 660, leave_s: 690}
workers:
  liars: {from_s: {min: 570, max: 710}}
faults:
  ledger: {do: [hide-money], at_s: 540}
  gateway: {at_s: 580}
targets:
  until_suspended: {until_s: 659}
  as_it_ends: {from_s: 838}
