# Records of real sizes in the lab

The workload gives a provider one address, and a context 15 bytes of metadata. Filecoin's published answers have 85 bytes, and providers' records of about 200, with some of 1.5 kB. An app's answer carries about 32 contexts and 18 providers, so the lab flattered it.

| Option | |
|---|---|
| Change the standard workload | Every earlier figure, and every loaded folder, would be lost. |
| **An option of the world, with providers and hashes of its own** | Chosen. `lookup-real` sets it, and `--real-records` does for any benchmark. |

Every tenth provider is large, and neither of the two that supply half of the entries is. They are in nearly every answer, so one large record there would add 1.3 kB to each.

The value counts TCP payload both ways, as `bytes_per_lookup` does. So it includes the request, and whatever apps may later fetch in the background.

With `--quick --hashes 262144 --contexts 10000 --apps 1000 --rate 2000` and 18 candidates, a lookup took **14.7 kB**, in ab2859b0 and in its successor alike. The target is 7. With the usual records it takes 7.5, at 17 candidates. It has not run at the standard size. Apps have since [learnt to hold the providers' records](held-providers.md).
