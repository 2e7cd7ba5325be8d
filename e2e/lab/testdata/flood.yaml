# Once the first channels are established, newcomers ask for twice the room that is left, and their readers redial.
extends: small.yaml
duration_s: 17
channels:
  flood: {count: 100, arrive_s: {min: 10, max: 10.3}, life_s: 4}
observer: {redial_s: 1}
targets:
  incomplete: null
  lost: {max: 0}
  on-air-whole: {field: incomplete, max: 0, channels: main}
