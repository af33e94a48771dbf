# Adopting proposed fields

**Problem.** Fields that `model check` proposes are the largest gain in accuracy, and a random application has 40 to 80 of them to copy by hand.

The flag belongs to `model build`, since a new field changes what the profile teaches about the flow of values. Without ground truth, the benefit of a value is
the fall in the sampled messages whose confidence is below 0.99.

| option | result on random application 7700 (18 hosts, 3 busy cores) |
|---|---|
| Adopt every proposal | Not built. It has no ranking, and nothing stops a wrong proposal. |
| Try each alone, then add them one by one while the count falls; the default sample | 13.9% to 1.0% uncertain, in 176 s |
| Try each alone, then all that helped, halving the list if that is worse than the best alone; a third of the sample | 11.5% to 1.0% (of another sample), in 36 s. Chosen |

Tuned on 7700 and 7701. The fields come from the captures of `full`.

| seed, scenario | `stated-cause` | `exact` | confident causes |
|---|--:|--:|--:|
| 7700 `full` | 100 to 100 | 49 to 98 | 62 to 95 |
| 7700 `storm` | 95.4 to 99.5 | 32 to 96 | 34 to 85 |
| 7701 `full` | 89.5 to 95.6 | 21 to 38 | 52 to 54 |
| 7701 `storm` | 78.1 to 87.3 | 8 to 14 | 26 to 38 |
