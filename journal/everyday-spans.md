# Spans as common SDKs and proxies write them

Six field inputs gave wrong rules without a warning, and two more faults were reported without an input. Each change below fixes its own input, and was checked on no other site.

| input | chosen | rejected |
|---|---|---|
| `?route=Redacted` | A placeholder is an absent value, with a warning. | Ignoring every constant value: real constants identify instances. |
| No client span, and 4 ms of skew | The middle of the shifts that put 16 neighbouring server spans within their parents. | Centring each span alone, which erases the delays before and after the call. |
| A redirect within one client span | The server's URL first, and the client's if that matches nothing. | Only the server's: a framework can strip a prefix. |
| A sampled timer | Intervals are divided by their multiple of a common period, if `tracestate` shows sampling. Otherwise a warning. | Scaling by the sampling rate, which keeps the geometric tail. Dividing without `tracestate`: a timer that writes no span when idle would get false stops. |
| An ingress with only a root client span | It is a server span if it has `component=proxy`. | Comparing its URL with its service's name: a service may call its own replicas on a timer. |
| `rpc.response.status_code` | One parser for four attributes, by number or name. The status also selects the reply. | |
| A Zipkin span in parts | Reports of one span are merged. | Keeping the one that ends last, which lost the failure. |

The rejected options were judged by reading, not measured. The choice among several failure replies by status has no test.
