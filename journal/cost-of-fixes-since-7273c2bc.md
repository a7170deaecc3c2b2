# What the fixes after 7273c2bc cost the main job

`hushdex-lab bench lookup-cold --quick` ran in turn for 7273c2bc and 344fe501, each with its own lab, on an otherwise idle machine of 32 cores. The servers had two.

| Run | Lookups a second that the search found | Servers' CPU for a lookup at 32,000 a second | The host took |
|---|---|---|---|
| 7273c2bc | 47,846 | 51.9 µs | little |
| 344fe501 | 65,340 | 49.7 µs | little |
| 7273c2bc | 61,944 | 54.2 µs | little |
| 344fe501 | 54,943, which a second try did not hold | 58.1 µs | little |
| 7273c2bc | 28,450 | Not reached | up to 2.8 cores |
| 344fe501 | 38,851 | 56.9 µs | up to 0.7 cores |

The ranges overlap, so this shows no cost and no gain. Steps of 2 to 3 s cannot show a change of under a tenth.
