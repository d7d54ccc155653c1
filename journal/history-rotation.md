# Keeping the history while every disk and voter is replaced

## Question

[K816](bugs/K816-set-voters-retires-the-history.md) and [K817](bugs/K817-disk-replacement-loses-the-history.md) have the design, and the options that were rejected. Does it hold on real processes, under load and with partitions?

## Method

`experiments/history-rotation/rotate_voters.py` runs four voters, 80 ms apart. It saves 100 values of 800 KB, and then 16 clients put small values throughout. The stores retain 5 s, and each link carries 24 Mbit/s.

1. Release bde1430 creates the cluster, which is then upgraded voter by voter.
2. Each disk is erased in turn. Once that voter is admitted, one or two voters are cut off for 2 to 12 s. The next disk follows as soon as `/readyz?strict` and `verify` succeed.
3. `set-voters` exchanges all voters. The learners are cut off from the old voters for 45 s, and again for 8 s.
4. The history must have the key, cursor and value of every put that was saved.

## Results

One run each, side by side on four cores.

| Build | Time for one disk | History when the checks passed | Saved changes | Missing at the end |
|---|---|---|---|---|
| bde1430 | 3 to 13 s | 2 to 9 MiB of over 80 | 10,469 | **96** |
| With the fixes | 40 to 66 s | All | 42,121 | 0 |

Two earlier versions of the script proved nothing, since bde1430 passed them too. They had six voters, two in each region. Without a bandwidth limit the copy took 3 s. With one, each voter copied from its neighbor, because the fault layer limits only the links between regions.
The fixed build lost none of 18,474 and 24,599 changes in those runs.
