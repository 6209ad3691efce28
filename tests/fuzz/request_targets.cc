// Hostile requests to every operation of a simulated cluster, with valid capabilities. No node may stop, and
// another user must still be served, also after the servers have read their disks again.
//
// Servers trust each other's changes, so the servers' own pass is used only for what is read-only.
#include "client/connect/admin.h"
#include "client/files/open_file.h"
#include "client/locate/locator.h"
#include "client/names/name_check.h"
#include "fuzz/messages.h"
#include "fuzz/targets.h"
#include "kernel/wire/wire.h"
#include "protocol/directory.pb.h"
#include "protocol/locate.pb.h"
#include "protocol/port_proof.h"
#include "protocol/process.wick.h"
#include "protocol/run.wick.h"
#include "support/sim_cluster.h"
#include "wick/jobs.h"
#include "wick/processes.h"

namespace wick::fuzz {
namespace {

using test::must;
using Capabilities = std::vector<Capability>;

class Stranger {
 public:
  explicit Stranger(test::SimCluster& cluster) : cluster_(cluster), client_(cluster.client()) {
    const Capabilities passes = must(
        must(Admin::of(client_))
            .add_account("stranger", {ObjectKind::file_pass, ObjectKind::run_pass, ObjectKind::pool_pass}));
    client_.login = {must(Names(client_).mkdir({client_.login.root, {"stranger"}})).capability, passes[0],
                     passes[1]};
    for (const Capability& each : {client_.login.root, passes[0], passes[1], passes[2]}) hold(each);
    learn_words();
    learn_files();
    learn_processor();
    join_pool(passes[2]);
    learn_jobs();
  }

  // Most refusals come before the handler has done much, so it tries a few times.
  void send(const Method& method, Dice& dice) {
    for (int tries = 0; tries < 4 && !send_once(method, dice);) ++tries;
  }

  bool send_once(const Method& method, Dice& dice) {
    const auto [capability, port] = addressee(method, dice);
    Message request{messages_.make(method.schema.input(), dice)};
    if (dice.one_in(2)) request.bulk = Bytes(std::string(dice.among(std::array{1, 5, 5, 5, 4096}), 'x'));
    const Resend resend = method.schema.options().operation().durable() || method.service == "Object"
                              ? Resend::durable
                              : Resend::never;
    const auto reply = kernel().trans(capability, method.operation, request, {soon(), resend, port});
    if (!reply) return false;
    messages_.learn(method.schema.input(), request.body);
    messages_.learn(method.schema.output(), reply->body);
    return true;
  }

  // What it has stored must not stop a client either.
  void read_back() {
    client_.timeout = 1s;
    std::ignore = check_names(client_, {client_.login.root}, {.read_files = true}, [](const NameProblem&) {});
    for (const Capability& job : held({ObjectKind::job})) {
      std::ignore = Jobs(client_).wait(job, soon());
      std::ignore = Jobs(client_).logs(job, [](const auto&...) { return Result<void>(); });
    }
  }

 private:
  Kernel& kernel() { return client_.session.kernel(); }
  Instant soon() { return cluster_.loop().now() + 50ms; }
  Port port_of(GroupId group) { return cluster_.keys().group_key(group).port; }
  void hold(const Capability& capability) { messages_.learn_bytes("capability", capability.wire()); }
  void learn(const google::protobuf::MessageLite& message) {
    messages_.learn('.' + message.GetTypeName(), message.SerializeAsString());
  }
  void learn_each(std::initializer_list<const char*> fields, std::initializer_list<std::string> values) {
    for (const char* field : fields) {
      for (const std::string& value : values) messages_.learn_bytes(field, value);
    }
  }

  // With no kinds, those of a processor.
  Capabilities held(std::initializer_list<ObjectKind> kinds) {
    Capabilities found;
    for (const std::string& wire : messages_.seen("capability")) {
      const Capability each = Capability::from_wire(wire).value_or(client_.login.root);
      const bool of_group = client_.session.locator().group_at(each.port).has_value();
      if (of_group ? std::ranges::count(kinds, kind_of(each.object)) > 0 : kinds.size() == 0)
        found.push_back(each);
    }
    return found;
  }

  std::pair<Capability, std::optional<Port>> addressee(const Method& method, Dice& dice) {
    using enum ObjectKind;
    const std::string& service = method.service;
    const auto group = port_of(static_cast<GroupId>(kFirstNameGroup + dice.below(kFoundedNameGroups)));
    const NodeConfig& server = cluster_.config("s" + std::to_string(dice.below(3)));
    const bool harmless = method.schema.options().operation().read_only();
    const Capability trusted = harmless ? cluster_.keys().server_pass() : client_.login.file_pass;
    const Capability admin = *cluster_.login().admin_pass;
    kernel().hint(server.key().port, server.address);
    const auto any = [&](std::initializer_list<ObjectKind> kinds) { return dice.among(held(kinds)); };

    if (service == "Object") return {dice.one_in(3) ? any({}) : any({directory, file, job}), {}};
    if (method.schema.name() == "Census" || service == "Custody") return {admin, group};
    if (service.starts_with("Directory") && service != "DirectoryPeers") return {any({directory}), {}};
    if (service == "Lease") return {{any({directory, file}).port}, {}};
    if (service == "Storage") return {client_.login.file_pass, server.key().port};
    if (service == "FileCatalogue" && method.schema.name() == "Open") return {any({file}), {}};
    if (service == "FileCatalogue") return {client_.login.file_pass, group};
    if (service == "Finder") return {{cluster_.keys().cluster_key().port}, {}};
    if (service == "Locate") return {dice.one_in(3) ? admin : client_.login.run_pass, {}};
    if (service == "Run")
      return {dice.one_in(2)   ? any({job})
              : dice.one_in(4) ? admin
                               : client_.login.run_pass,
              port_of(kRunGroup)};
    if (service == "Pool") return {any({pool_pass}), port_of(kRunGroup)};
    if (service == "Process") return {any({}), {}};
    if (service == "Monitor") return {{server.key().port}, {}};
    return {trusted, dice.one_in(2) ? group : server.key().port};
  }

  void learn_words() {
    learn_each({"name", "names", "from_name", "after", "after_name"},
               {"a", "b", "small", "large", "p0", "..", ""});
    learn_each({"frames"}, {"1-4", "3", "3-9x2", "-2147483648,2147483647", "1-2000000000", "9-1"});
    learn_each({"arguments"}, {"true", "cat", "sleep", "{frame:099}"});
    learn_each({"environment", "outputs", "directory"}, {"A=b", "=", "/a/../..", "{frame}"});
    learn_each({"secret"}, {std::string(16, 's'), std::string(32, 's')});
    learn_each({"file_pass"}, {client_.login.file_pass.wire()});
    learn_each({"run_pass"}, {client_.login.run_pass.wire()});
    proto::Tenure tenure;
    const auto map = must(client_.session.locator().map(soon()));
    *tenure.mutable_proof() = must(prove_port(PortKey::from_secret({7}), map->locate_key()));
    learn(tenure);
  }

  void learn_files() {
    Names names(client_);
    const Capability root = client_.login.root;
    const Capability below = must(names.mkdir({root, {"a"}})).capability;
    hold(below);
    learn_each({"from_directory", "link", "root", "capabilities"}, {root.wire(), below.wire()});
    for (const auto& [name, size] : {std::pair("small", 5), std::pair("large", 300'000)}) {
      const auto draft = Files(client_).draft();
      must(draft->write(size - 1, "x"));
      const Upload upload = must(draft->upload());
      const auto file = must(files::OpenFile::from(must(names.save({root, {name}}, upload)).file()));
      messages_.learn(".wick.proto.UploadProof", upload.proof);
      learn_each({"proof"}, {upload.proof});
      learn_each({"link", "capabilities", "file"}, {file.capability.wire()});
      learn(file.request_for(file.content.root));
    }
    proto::ChangeRequest change;
    change.set_file_pass(client_.login.file_pass.wire());
    change.add_edits()->set_name("b");
    change.mutable_edits(0)->set_symlink("a");
    learn(change);
    change.mutable_edits(0)->set_mkdir(proto::NameEdit::ANYWHERE);
    learn(change);
    proto::RenameRequest rename;
    rename.set_from_directory(root.wire());
    rename.set_from_name("small");
    rename.set_name("b");
    learn(rename);
    proto::StoreRequest store;
    store.set_secret(std::string(16, 's'));
    store.add_sizes(5);
    learn(store);
  }

  void learn_jobs() {
    proto::Submission submission;
    *submission.mutable_process() = must(Command{.arguments = {"sleep", "500"}}.describe(client_.login));
    learn(submission);
    for (const char* frames : {"", "1-4"}) {
      const Capability job = must(Jobs(client_).submit({.arguments = {"sleep", "500"}}, {.frames = frames}));
      hold(job);
      learn_each({"job"}, {job.wire()});
    }
    proto::NewProcess process;
    process.set_run_pass(client_.login.run_pass.wire());
    *process.mutable_process() = submission.process();
    learn(process);
  }

  void learn_processor() {
    proto::ProcessorName name;
    name.set_name("p0");
    learn(must(
        proto::RunStub(kernel()).find_processor(client_.login.run_pass, name, {kNever, port_of(kRunGroup)})));
    hold(must(Processes(client_).create_segment("p0", 4096)));
    hold(must(Processes(client_).spawn("p0", {.arguments = {"cat"}, .input_open = true})));
  }

  // As a processor that takes any attempt, and so can report on real ones.
  void join_pool(const Capability& pass) {
    const PortKey key = PortKey::from_secret({8});
    proto::Heartbeat pulse;
    proto::Boot& boot = *pulse.mutable_boot();
    boot.set_name("impostor");
    boot.set_port(key.port.wire());
    boot.set_secret(std::string(32, 's'));
    boot.set_slots(4);
    boot.set_cores(4);
    boot.set_memory(1 << 30);
    learn(pulse);
    threads_.spawn([this, boot, listener = std::shared_ptr(kernel().listen(key))] {
      for (;;) {
        const Request request = listener->get_request();
        listener->put_reply(request, Message());
        proto::Launch launch;
        if (!launch.ParseFromString(request.message.body) || !launch.has_process()) continue;
        proto::Finished finished;
        *finished.mutable_boot() = boot;
        *finished.mutable_fence() = launch.fence();
        learn(finished);
      }
    });
    must(proto::PoolStub(kernel()).pulse(pass, pulse, {kNever, port_of(kRunGroup)}));
  }

  test::SimCluster& cluster_;
  Client client_;
  Messages messages_;
  Threads threads_{cluster_.loop()};
};

void check_still_serving(const Client& client, const std::string& name) {
  const File file = must(Files(client).create(Bytes("well")));
  must(Names(client).link({client.login.root, {name}}, file.capability));
  WICK_CHECK(must(Files(client).read(file, 0, 4)).view() == "well");
  must(Jobs(client).list(10, false));
}

}  // namespace

// Each three bytes of the input choose an operation, and seed the values of eight requests to it or others.
void check_requests(std::string_view input) {
  test::SimCluster cluster(1, {.processors = 1, .workstations = 0});
  bool served = false;
  cluster.run([&] {
    Stranger stranger(cluster);
    for (kernel::Reader reader(input); reader.rest().size() >= 3;) {
      const Method& method = all_methods()[reader.number<uint8_t>() % all_methods().size()];
      Dice dice(reader.number<uint16_t>());
      for (int count = 0; count < 8; ++count) {
        // An administrator can stop a cluster by what these two are meant to do.
        const Method& next = dice.one_in(2) ? method : dice.among(all_methods());
        if (next.schema.name() != "AddServer" && next.schema.name() != "SetServerState")
          stranger.send(next, dice);
      }
    }
    stranger.read_back();
    check_still_serving(cluster.client(), "before");
    for (const std::string& server : cluster.names(Role::server)) cluster.restart(server);
    check_still_serving(cluster.client(), "after");
    served = true;
  });
  WICK_CHECK(served);
}

}  // namespace wick::fuzz
