import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.v1.MatrixRequest;
import kestrel.v1.MatrixResponse;
import kestrel.v1.Point;

/**
 * Ranks two drivers for a pickup. Its arguments are the URLs of nodes or balancers. Threads may share an instance. No
 * answer has an older snapshot than one that came before its call.
 */
public final class Dispatch {
  private final HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final AtomicLong floor = new AtomicLong();
  private final AtomicLong turns = new AtomicLong();
  private final List<String> urls;
  private final String token;

  /** The token may be null. */
  public Dispatch(List<String> urls, String token) {
    if (urls.isEmpty()) throw new IllegalArgumentException("name at least one URL");
    this.urls = urls;
    this.token = token;
  }

  /** Tries the URLs in turn until the time is up. Each gets a third of it, so a frozen node fails no call. */
  public MatrixResponse matrix(MatrixRequest request, Duration timeout) throws IOException, InterruptedException {
    final long start = System.nanoTime();
    final long deadline = start + timeout.toNanos();
    // In nanoseconds from the start. A node's time to retry holds for that node alone.
    final long[] due = new long[urls.size()];
    for (int node = Math.floorMod(turns.getAndIncrement(), urls.size()); ; ) {
      final String url = urls.get(node) + "/kestrel.v1.Kestrel/Matrix";
      final long patience = Math.max(1, Math.min(timeout.toNanos() / 3, deadline - System.nanoTime()));
      IOException failure;
      boolean mayPass = true;
      long pauseMs = 10;
      try {
        final HttpResponse<byte[]> response = post(url, request.toByteArray(), Duration.ofNanos(patience));
        final int status = response.statusCode();
        if (status == 200) {
          final MatrixResponse reply = MatrixResponse.parseFrom(response.body());
          floor.accumulateAndGet(reply.getSnapshot().getId(), Math::max);
          return reply;
        }
        failure = new IOException(status + ": " + new String(response.body(), StandardCharsets.UTF_8));
        mayPass = status == 429 || status >= 502;
        pauseMs += response.headers().firstValueAsLong("Kestrel-Retry-After-Ms").orElse(0);
      } catch (IOException noReply) {
        failure = noReply;
      }
      final long elapsed = System.nanoTime() - start;
      due[node] = elapsed + pauseMs * 1_000_000;
      node = soonest(due, node);
      if (!mayPass || Math.max(elapsed, due[node]) >= timeout.toNanos()) throw failure;
      TimeUnit.NANOSECONDS.sleep(due[node] - elapsed);
    }
  }

  /** The node that is due first, and of equals the next after {@code last}. */
  private static int soonest(long[] due, int last) {
    int best = (last + 1) % due.length;
    for (int step = 2; step <= due.length; step++) {
      final int node = (last + step) % due.length;
      if (due[node] < due[best]) best = node;
    }
    return best;
  }

  private HttpResponse<byte[]> post(String url, byte[] body, Duration patience)
      throws IOException, InterruptedException {
    final HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .timeout(patience)
            .header("Content-Type", "application/proto")
            .header("Kestrel-Snapshot", Long.toString(floor.get()))
            .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    if (token != null) request.header("Authorization", "Bearer " + token);
    // The request's own timeout ends with the reply's header, and so does not cover its body.
    final Future<HttpResponse<byte[]>> reply = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    try {
      return reply.get(patience.toNanos(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException silent) {
      throw new HttpTimeoutException("no whole reply in time from " + url);
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof IOException ? (IOException) failed.getCause() : new IOException(failed);
    } finally {
      reply.cancel(true);
    }
  }

  public static void main(String[] urls) throws IOException, InterruptedException {
    final Dispatch client = new Dispatch(List.of(urls), System.getenv("KESTREL_TOKEN"));
    final MatrixRequest request =
        MatrixRequest.newBuilder()
            .addSources(Point.newBuilder().setLon(-41.992).setLat(22.007))
            .addSources(Point.newBuilder().setLon(-42.001).setLat(22.002))
            .addTargets(Point.newBuilder().setLon(-41.996).setLat(22.004))
            .build();
    for (int call = 0; call < 2; call++) {
      final MatrixResponse times = client.matrix(request, Duration.ofSeconds(5));
      System.out.println(times.getSnapshot().getId() + " " + times.getDurationsMsList());
    }
  }
}
