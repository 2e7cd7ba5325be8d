# Segments that are large enough to be copied early, while workers cheat and die, and a gateway dies.
extends: cheats.yaml
settings: {source_rendition: true}
channels:
  main: {count: 3, bytes: 200000}
viewers: {fetch_all: true}
faults:
  deaths: {do: [kill], on: [worker], at_s: 1.3, every_s: 4, for_s: 1}
  lost: {do: [wipe], on: [gateway-1], at_s: 11, for_s: 5}
targets:
  incomplete: null
