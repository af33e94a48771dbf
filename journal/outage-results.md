# Outages before and after

`stated-cause` in percent, signalling / random. `0770c182` ran on the seeds 50001 to 50008, and `44e7d090` on 51001 to 51008 (spans: the first four), since several of the former had been tuned on.
The columns are therefore not paired. docs/accuracy.md has the method.

| scenario | `0770c182` | `44e7d090` | spans: `0770c182` | `44e7d090` |
|---|--:|--:|--:|--:|
| no-fault | 99.7 / 94.6 | 100.0 / 98.8 | 96.9 / 90.3 | 97.2 / 96.7 |
| host-death | 11.0 / 27.1 | 88.5 / 85.4 | 1.9 / 6.6 | 78.2 / 54.0 |
| host-reboot | 12.6 / 15.9 | 92.4 / 84.8 | 5.9 / 7.8 | 86.5 / 60.8 |
| link-interruption | 14.2 / 22.5 | 83.5 / 73.6 | 5.2 / 8.0 | 65.8 / 37.5 |
| switch-interruption | 8.8 / 23.2 | 81.2 / 74.2 | 3.0 / 4.9 | 73.0 / 39.2 |
| flapping | 17.9 / 27.4 | 82.4 / 72.9 | 8.1 / 6.6 | 71.0 / 36.0 |
| visible-hang | 95.6 / 76.8 | 99.6 / 92.1 | 38.6 / 11.1 | 98.5 / 45.5 |
| hidden-hang | 76.8 / 61.8 | 97.8 / 90.6 | 34.6 / 21.1 | 92.2 / 59.8 |
| slow-dependency | 98.5 / 81.8 | 98.1 / 94.3 | 22.1 / 33.3 | 90.8 / 79.1 |
| field-links | 51.8 / 46.3 | 92.5 / 72.2 | 37.6 / 29.6 | 57.1 / 42.9 |
| outage-mix | 32.0 / 35.2 | 89.8 / 81.4 | 5.5 / 9.1 | 80.5 / 46.0 |

**Wrong guess.** Two seeds had given 99.5% for `host-death` and 95% for `link-interruption` of the signalling application. Eight others give 88.5% and 83.5%, so two seeds are no measurement.

**Generated variants.** 131 of 5,000 fail on unused programs (seeds from 60000). 1.6% of their verdicts are ambiguous, under all kinds of loss. The run of 100,000 was not made.
