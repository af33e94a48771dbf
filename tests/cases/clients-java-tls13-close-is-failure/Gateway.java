import com.sun.net.httpserver.HttpServer;
import java.io.*;
import java.net.*;
import java.security.cert.X509Certificate;
import java.util.concurrent.Executors;
import javax.net.ssl.*;

/** An HTTP gateway that calls an HTTPS timetable with HttpsURLConnection. Arguments: address, TLS version, keep-alive or close. */
public class Gateway {
    public static void main(String[] arguments) throws Exception {
        System.setProperty("https.protocols", arguments[1]);
        System.setProperty("http.keepAlive", "" + arguments[2].equals("keep-alive"));
        System.setProperty("sun.net.httpserver.nodelay", "true");
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {new X509TrustManager() { // the timetable's certificate is self-signed
            public void checkClientTrusted(X509Certificate[] chain, String type) {}
            public void checkServerTrusted(X509Certificate[] chain, String type) {}
            public X509Certificate[] getAcceptedIssuers() { return new X509Certificate[0]; }
        }}, null);
        HttpsURLConnection.setDefaultSSLSocketFactory(context.getSocketFactory());
        HttpsURLConnection.setDefaultHostnameVerifier((name, session) -> true);
        HttpServer server = HttpServer.create(new InetSocketAddress(8080), 0);
        server.setExecutor(Executors.newCachedThreadPool());
        server.createContext("/", exchange -> {
            String result = "OK", path = exchange.getRequestURI().getPath().replace("journeys", "trains");
            URLConnection call = new URL("https://" + arguments[0] + ":9001" + path).openConnection();
            call.setReadTimeout(300);
            try (InputStream body = call.getInputStream()) {
                body.readAllBytes();
            } catch (IOException error) {
                result = error.getClass().getSimpleName();
            }
            exchange.sendResponseHeaders(result.equals("OK") ? 200 : 500, result.length());
            exchange.getResponseBody().write(result.getBytes());
            exchange.close();
        });
        server.start();
    }
}
