# Measuring privacy

## The problem

The earlier figure, 43% of single lookups, was computed from a model. A model cannot show that a header, a retry or a response's size gives a reader away, so `hushdex-lab bench privacy` records real clients through a real relay to a real cluster. The relay's table of sizes comes from asking for all 1,048,576 buckets, as a real one could.

One guesser serves every party. It sees a number for each lookup that follows from the bucket, and names the likeliest first hash by Bayes' rule. The number is the prefix for an operator that can link, the size for a relay, and a constant for a blind guess.

## Results

| Session of | Blind | Operator | Relay | Relay, unpadded | Linked |
|---|---|---|---|---|---|
| 1 | 2.27 | 2.27 | 2.38 | 25.6 | 43.26 |
| 2 | 2.30 | 2.30 | 2.55 | 35.9 | 96.03 |
| 5 | 2.03 | 2.03 | 2.38 | 84.1 | 98.73 |
| 20 | 2.35 | 2.35 | 2.73 | 88.9 | 98.75 |

The linked figure agrees with the model. The operator equals the blind guess exactly, because all requests fall in one group and its best guess is then the most popular hash. The unpadded column was the surprise: sizes alone name most sessions of five. Padding matters more for sessions than the single-lookup figure suggests.

## A weak adversary looks like good privacy

The first run had the unpadded relay at 16% for one lookup, falling to 2.3% for twenty. A best guess cannot get worse with more evidence, so the lab was wrong. Each frame carries the node's estimate of the index's size as a varint. That index had 2^21 hashes, exactly where a varint grows a byte, so nodes gave one bucket at two sizes. One mismatch made the true context impossible, and long sessions nearly always had one. Without that field the same run gave 28% rising to 87%.

Had we printed only the padded column, nothing would have shown it. So the command now fails if any recorded size differs from the relay's table, and a unit test plants a tag and a size leak and requires the adversaries to find both.

## Cost

At full size the first guesser had not finished after nine minutes. Without padding, a size is shared by very many hashes and no two sessions look alike, so nothing could be reused. It now takes the rarest sizes first and drops the contexts that they rule out, and plays the unpadded relay on 1,000 sessions of each length. Guessing takes three minutes.

## Not measured

Contexts in the lab are small, about 30 hashes, since a million of them share 17 million hashes. Popularity is independent of how many providers a hash has, which flatters the padding. Timing is modelled only as a window of other lookups, not from recorded times.
