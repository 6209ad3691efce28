// `wick web`: becomes `wick-web`, which is installed beside this program.
#include "cli/web_options.h"
#include "platform/linux/programs.h"

namespace wick::cli {

WebOptions WebOptions::parse(Command& command) {
  WebOptions options;
  command.option("--listen", options.listen, "the loopback address to listen on (default: 127.0.0.1)");
  command.option("--port", options.port, "the TCP port; 0 takes any that is free (default: 7480)");
  command.option("--host", options.hosts, "one more name by which browsers may ask for it");
  command.option("--token-file", options.token_file, "keep the token in this private file, made if missing");
  command.parse();
  return options;
}

Result<void> web_command(Command& command) {
  WebOptions::parse(command);
  return become_program("wick-web", command.words());
}

}  // namespace wick::cli
