# A second reading of the Compute Engine provider against Google's documents

The reader had not written the provider, and read its first complete version. The sources were the discovery document of `compute.v1`, Google's REST reference,
and the notes of Karpenter's provider for Google Cloud. No call went to Google. The findings were handed to the provider's author.

| Finding | Evidence |
| --- | --- |
| `subnetworks.testIamPermissions` needs `compute.subnetworks.list`. With the guide's role that check was always skipped, and its remedy named no permission. | The REST reference. For images the same is presumed. |
| A zone that is removed from the configuration is not listed, so its machines without a record are never found. | The code. EC2 lists the whole region. |
| A failed listing of disks, or of one instance's operations, discards the zone's whole listing. | The code. |
| The price query can name Local SSDs. Whether the price of a type with bundled ones includes them is unconfirmed. | The discovery document. |
| An instance that appears late is deleted within an hour, which the guide stated and the guarantees did not. | The documents. |

Found correct: the scheduling fields, the notice of 120 s, the regular expression in the operations' filter, the instance and disk states,
the quota metrics, the name of the price permission, and the disk's labels and description.

[The reading of EC2](../bugs/providers/ec2-10-to-15-second-reading.md) has its own entry.
