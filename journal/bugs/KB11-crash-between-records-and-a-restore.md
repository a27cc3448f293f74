# KB11: A crash between two records of the towers is `gone` after a restore

Status: open, with no case
Found by: a model's reading of e09af1e2.

If a backup of the collectors, a host's crash and the restore all fall between two records of a tower, no node notices that the supervisor's word of the crash was lost. The host is then `gone`, and not `failed`.
That takes long segments. Supervisors would have to keep what they have told, and give it again. It was not tried.

Its other half, a fetch that has batches and no marks, was [Q308](Q308-short-fetch-is-kept.md).
