# system-proxy-takes-etcd-down

**Found** by a model that tested what users report of similar systems.

**How it shows.** The hosts' services get `https_proxy`, as from systemd's `DefaultEnvironment`. Once the third member of blockpool's own etcd has restarted, etcd is down for good, and no message names the proxy.

**Cause.** etcd inherits the service's environment, and Go sends its calls to other members through that proxy.

**Fix.** etcd is started with `NO_PROXY=*`. Clearing its whole environment was the first idea, but would silently take a raised `ETCD_QUOTA_BACKEND_BYTES` from a site that has set one.

**Test.** `regressions/site/system-proxy-takes-etcd-down`.
