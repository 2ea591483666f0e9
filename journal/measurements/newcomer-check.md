# A newcomer's check of the manual

Can an operator who has never seen spotmesh use it from the manual alone? A model reader tried that at commit 10c73cc7.
It saw only `README.md`, `docs/` and the example files that they name, and neither the source nor the tests.

**This is one language model's reading, not a person's.** It reads far faster than a person, and it knows the vocabulary of clouds and model servers.
So the times below are mostly those of the commands, and a person would probably find more sentences unclear.

## The three tasks

| Task | From the manual alone? | Time |
| --- | --- | --- |
| Write a configuration for three clouds, with two machine types and a key that has a rate limit and stays in Europe. Get `spotmesh validate` to accept it. | **Not quite.** The file was right at the first attempt, but two steps were missing from the manual. The error messages named both. | About 1 minute for the file, and 1 minute to install the extras |
| Get a real engine's answer, and survive a router's death. | **Yes**, with the tutorial. The answer was identical after a replica's death and after a router's. | 2 min 37 s from the installation to the first answer, and 37 s more for both kills |
| Read the manual, and note what is unclear. | **Done**, with 180 findings on 43 of 46 pages. | About 7 minutes, while the commands ran |

The reader first validated its file in a development environment, which has every extra, and took the task for a success.
Only a later command in a fresh installation showed that `pip install .` is not enough.

The model's download failed once, for a reason outside spotmesh: the test machine sets a download timeout so large that the HTTP client overflows.
It worked with a timeout of 300 s. That took about a minute of the tutorial's time. Packages and the model came from a nearby cache, so a real download takes longer.

## Commands that failed as printed

| Page | Command | Result |
| --- | --- | --- |
| `how-to/three-clouds.md` | `spotmesh validate` after `pip install .` | `provider 'ec2' needs the module boto3`. It needs `pip install '.[ec2,gce,azure]'`. |
| `how-to/three-clouds.md` | The same, with the extras | It works, but prints more than the page shows. |
| `how-to/residency.md`, `how-to/rate-limits.md` | `spotmesh keys add` | `Missing option '--config'`. The guide for three clouds never sets `SPOTMESH_CONFIG`. |
| `how-to/deployment.md` | The certificate for `localhost` | `tls/node.crt exists`, after the guide for three clouds |
| `how-to/gce.md`, and the other clouds' pages | `spotmesh certificate replica` | `replica/node.crt exists`, from the second cloud on |
| `how-to/gce.md`, and other pages | `Bearer $(cat secrets/api-keys)` | 400 `invalid_http`, once the file has a second key. This was tried against the tutorial's router. |
| `concepts/guarantees.md` | `spotmesh run --store etcd` | It needs etcd on `PATH`, which the page does not say. |

These worked as printed: the tutorial, `make demo`, `examples/real_engine/run.sh`, the deployment on one machine with `rollout` and `teardown`, `spotmesh simulate` and `spotmesh what-if`.
So did `spotmesh apply` and `spotmesh metrics-token`. A key with a limit of 2 requests per minute got 200, 200 and 429.

## The worst contradictions

- `spotmesh --version` printed 0.3.0, and nine pages said that release 0.3.0 lacks a feature. So the reader's own router seemed to refuse the key that it had just created. It did not.
- `how-to/three-clouds.md` said that `max_hourly_cost` lowers the upper bound that `validate` prints. With a limit of 10, that bound stayed at 76.80.
- The pages for EC2 and Azure named the service `chat`, and the configuration that they extend named it `coder`. So their secrets would have gone to another path.
- `routing.md` cited a good run with conversations at full scale, and the README said that each such run had collapsed.
- The README said that "both timing promises broke". Its list has times in promises 2 and 4, but the two that broke are both parts of promise 2.

## Findings by page

*Unclear* counts sentences that the reader did not understand at first reading. *Contradictions* include small inconsistencies. A finding that recurs counts once, on the first page that it names.

| Page | Unclear | Undefined terms | Commands | Contradictions |
| --- | --- | --- | --- | --- |
| `routing.md` | 12 | 0 | 0 | 2 |
| `scaling.md` | 10 | 1 | 0 | 0 |
| `README.md` | 4 | 4 | 0 | 1 |
| `concepts/guarantees.md` | 6 | 1 | 1 | 1 |
| `concepts/placement.md` | 7 | 1 | 0 | 1 |
| `how-to/three-clouds.md` | 3 | 1 | 2 | 3 |
| `known-issues.md` | 7 | 1 | 0 | 1 |
| `reference/failure-handling.md` | 7 | 0 | 0 | 2 |
| `reference/configuration.md` | 6 | 1 | 0 | 0 |
| `reference/engines.md` | 4 | 1 | 0 | 2 |
| `how-to/ec2.md` | 2 | 2 | 0 | 2 |
| `reference/ledger.md` | 5 | 0 | 0 | 1 |
| `glossary.md` | 2 | 1 | 0 | 2 |
| `how-to/clients.md` | 3 | 0 | 0 | 2 |
| `how-to/operations.md` | 4 | 0 | 0 | 1 |
| `how-to/runbook.md` | 5 | 0 | 0 | 0 |
| `how-to/rate-limits.md` | 2 | 1 | 1 | 0 |
| `how-to/residency.md` | 2 | 0 | 1 | 1 |
| `reference/performance.md` | 4 | 0 | 0 | 0 |
| `concepts/demand.md` | 3 | 0 | 0 | 0 |
| `how-to/deployment.md` | 2 | 0 | 1 | 0 |
| `how-to/gce.md` | 1 | 0 | 2 | 0 |
| `reference/api.md` | 2 | 1 | 0 | 0 |
| `reference/checker.md` | 3 | 0 | 0 | 0 |
| `concepts/ledger.md` | 2 | 0 | 0 | 0 |
| `how-to/load-balancer.md` | 1 | 0 | 0 | 1 |
| `how-to/model-servers.md` | 1 | 0 | 0 | 1 |
| `how-to/monitoring.md` | 1 | 1 | 0 | 0 |
| `how-to/overflow.md` | 2 | 0 | 0 | 0 |
| `how-to/providers.md` | 2 | 0 | 0 | 0 |
| `how-to/simulation.md` | 2 | 0 | 0 | 0 |
| `reference/resume-protocol.md` | 2 | 0 | 0 | 0 |
| `reference/scenarios.md` | 2 | 0 | 0 | 0 |
| `architecture.md` | 1 | 0 | 0 | 0 |
| `concepts/reclaim.md` | 1 | 0 | 0 | 0 |
| `concepts/request-path.md` | 0 | 0 | 0 | 1 |
| `how-to/add-ledger-shards.md` | 1 | 0 | 0 | 0 |
| `how-to/azure.md` | 1 | 0 | 0 | 0 |
| `how-to/kubernetes.md` | 1 | 0 | 0 | 0 |
| `how-to/static-hosts.md` | 1 | 0 | 0 | 0 |
| `how-to/usage.md` | 0 | 1 | 0 | 0 |
| `reference/stored-formats.md` | 0 | 1 | 0 | 0 |
| `tutorial.md` | 1 | 0 | 0 | 0 |
| **Total** | **128** | **19** | **8** | **25** |

The manual's index, `how-to/profiling.md` and `how-to/litellm.md` had no finding. The tutorial and the two introductory concepts had one each.
Most unclear sentences state an edge case in few words, often in a table's cell, with a pronoun or a number whose subject the reader had to guess.

## After the corrections

Commit 7b20fe36 changed 43 pages in response. The reader repeated the configuration commands in a fresh installation, but did not read all pages again. So the counts above are from before that commit.

The guide for three clouds, the rate limit's command and the deployment's certificates now worked as printed. These problems remained at that commit:

- The command of `how-to/residency.md` fails on the example for three clouds, whose only router is in America. The page mentions routers only after the command. It worked once a router in Europe was added.
- The commands with `--store etcd` still did not say how to get etcd.
- Three pages still read the key with `cat`, which works only until a second key is added.
- `spotmesh --version` still printed 0.3.0. The manual's index now says what that release means in the pages.

## What was not checked

The reader read the README and all 45 pages of `docs/`. It did not read `CONTRIBUTING.md`, `CHANGELOG.md`, the journal or the files in `deploy/`, and it did not look at the images.

It ran no command for a real cloud, Kubernetes, systemd, a load balancer, LiteLLM or a recovery. It did not run `make test`, the audit, `spotmesh profile` or the benchmarks.

## A second reader, at commit 2227514b

Another model reader, which had not seen the source, followed `tutorial.md` and `how-to/three-clouds.md`, each in a fresh clone and virtual environment.
It also read the README, the glossary and the three clouds' guides, and searched the other pages for single terms. Its findings cover only the two pages that it followed.

| Task | Result, one run each |
| --- | --- |
| Tutorial | No command failed. The installation took 45 s, and the first answer came about 15 s after the processes started. The answers after the reclaim and after the router's `SIGKILL` were identical to the uninterrupted one. |
| Three clouds | The printed file passed `spotmesh validate`, with the printed figures. So did the reader's own variant, with four regions in three clouds, three geographies and two routers. |
| Fewer clouds | Deleting the Google region passed. **Deleting the AWS region failed**, because `router-1` names it. The error message named the key and the valid values. The guide now says so. |

The reader found 13 unclear or incomplete passages, including that failure. It rewrote 12: 3 in the tutorial and 9 in the guide.

The last was that the guide did not say which price `On-demand without spares` uses. In three configurations it equalled the unweighted mean of the regions' `on_demand_price`.
So the example prints 17.00 per hour and a saving of 56%. Ten on-demand replicas in its cheapest region cost 9.00, against which the saving is 18%. The guide now says both.

Not checked: the tutorial's step 3 (the reader put the paths of a cached engine and model in `engine.command`, as that step allows), the dashboard's rendering (`curl` got status 200), and `--cloud`.
