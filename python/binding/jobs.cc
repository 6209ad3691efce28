// Jobs, processes and segments.
#include "wick/jobs.h"

#include <algorithm>
#include <csignal>

#include "binding.h"
#include "node/text.h"
#include "protocol/cluster.h"
#include "wick/processes.h"

namespace wick::python {
namespace {

using namespace py::literals;

// What wick.Job and wick.Process both are: a capability, and the connection on which to use it.
struct Handle {
  std::shared_ptr<Link> link;
  Capability capability;
};
struct Job : Handle {};
struct Process : Handle {};

// The keywords of `submit` or `spawn`. Each is taken once; None counts as not given.
class Keywords {
 public:
  explicit Keywords(const py::kwargs& given) : left_(given.attr("copy")()) {}

  py::object take(const char* name) { return left_.attr("pop")(name, py::none()); }
  template <typename T>
  void read(const char* name, T& value) {
    const py::object given = take(name);
    py::detail::make_caster<T> caster;
    if (given.is_none()) return;
    if (!caster.load(given, false))
      raise({Code::invalid, std::string(name) + " has the wrong type or is out of range"});
    value = py::detail::cast_op<T>(caster);
  }
  std::string text(const char* name) {
    const py::object given = take(name);
    if (given.is_none()) return {};
    const bool number = py::isinstance<py::int_>(given) || py::isinstance<py::float_>(given);
    return text_from(number ? py::str(given) : given);
  }
  // An empty one is kept, to be refused: it must not pass for one that was left out.
  std::optional<std::string> target(const char* name) {
    const py::object given = take(name);
    return given.is_none() ? std::nullopt : std::optional(text_from(given));
  }

  // One target or job, or a list of them.
  std::vector<std::string> texts(const char* name) {
    const py::object given = take(name);
    std::vector<std::string> all;
    const bool many = py::isinstance<py::list>(given) || py::isinstance<py::tuple>(given);
    for (const py::handle each : many ? py::tuple(given) : py::make_tuple(given)) {
      if (each.is_none()) continue;
      all.push_back(py::isinstance<Job>(each) ? each.cast<const Job&>().capability.text() : text_from(each));
    }
    return all;
  }
  void finish() const {
    if (!left_.empty())
      throw py::type_error("unknown keyword: " + py::str(left_.begin()->first).cast<std::string>());
  }

 private:
  py::dict left_;
};

Result<std::vector<Capability>> resolve_each(const Client& client, std::span<const std::string> targets) {
  std::vector<Capability> found;
  for (const std::string& target : targets) found.push_back(WICK_TRY(capability_at(client, target)));
  return found;
}

Result<Command> with_root(const Client& client, Command command, const std::optional<std::string>& root) {
  if (root) command.root = WICK_TRY(capability_at(client, *root));
  return command;
}

Command command_from(const py::object& argv, const py::object& cwd, const py::object& env,
                     Keywords& keywords) {
  if (py::isinstance<py::str>(argv) || py::isinstance<py::bytes>(argv)) {
    throw py::type_error("argv is a list of arguments, not one string");
  }
  Command command{.cwd = text_from(cwd)};
  for (const py::handle argument : argv) command.arguments.push_back(text_from(argument));
  for (const auto& [name, value] : env.is_none() ? py::dict() : py::dict(env)) {
    if (text_from(name).contains('=')) raise({Code::invalid, "the name of a variable cannot hold `=`"});
    command.environment.push_back(text_from(name) + "=" + text_from(value));
  }
  if (const std::string size = keywords.text("memory"); !size.empty())
    command.memory = value_or_raise(parse_size(size));
  if (const std::string time = keywords.text("time_limit"); !time.empty()) {
    command.time_limit = value_or_raise(parse_duration(time));
  }
  if (const py::object input = keywords.take("input"); !input.is_none())
    command.input = bytes_from(input).view();
  keywords.read("cores", command.cores);
  keywords.read("network", command.network);
  command.outputs = keywords.texts("outputs");
  return command;
}

Job submit(const std::shared_ptr<Link>& link, const py::object& argv, const py::object& cwd,
           const py::object& env, int64_t retries, const py::kwargs& more) {
  if (retries < 0) raise({Code::invalid, "retries must not be negative"});
  Keywords keywords(more);
  const Command command = command_from(argv, cwd, env, keywords);
  const std::optional<std::string> root = keywords.target("root");
  JobOptions options{.frames = keywords.text("frames"),
                     .retries = static_cast<uint32_t>(std::min<int64_t>(retries, UINT32_MAX)),
                     .name = keywords.text("name")};
  keywords.read("chunk", options.chunk);
  keywords.read("priority", options.priority);
  keywords.read("paused", options.paused);
  const std::vector<std::string> after = keywords.texts("after");
  const std::vector<std::string> after_frames = keywords.texts("after_frames");
  keywords.finish();
  const auto queue = [&](Client& client) -> Result<Capability> {
    options.after = WICK_TRY(resolve_each(client, after));
    options.after_frames = WICK_TRY(resolve_each(client, after_frames));
    return Jobs(client).submit(WICK_TRY(with_root(client, command, root)), options);
  };
  return {{link, link->call(queue)}};
}

Process spawn(const std::shared_ptr<Link>& link, const std::string& node, const py::object& argv,
              const py::object& cwd, const py::object& env, const py::kwargs& more) {
  Keywords keywords(more);
  const Command command = command_from(argv, cwd, env, keywords);
  const std::optional<std::string> root = keywords.target("root");
  std::map<std::string, Capability> segments;
  keywords.read("segments", segments);
  keywords.finish();
  const auto start = [&](Client& client) -> Result<Capability> {
    return Processes(client).spawn(node, WICK_TRY(with_root(client, command, root)), segments);
  };
  return {{link, link->call(start)}};
}

template <typename Kind>
JobResult wait(const Handle& self, std::optional<double> timeout) {
  return self.link->call([&, time = timeout.transform(duration_from)](Client& client) {
    // The output may be long, and even a wait of no time should bring it.
    if (time) client.timeout = std::min(client.timeout, std::max<Duration>(*time, 1s));
    return Kind(in_steps(client)).wait(self.capability, time ? client.session.loop().now() + *time : kNever);
  });
}

// A method of `Jobs` or `Processes` that takes the capability first.
template <typename Self, typename Kind, typename Value, typename... Arguments>
auto method(Result<Value> (Kind::*function)(const Capability&, Arguments...)) {
  return [function](const Self& self, Arguments... arguments) {
    return self.link->call(
        [&](Client& client) { return (Kind(client).*function)(self.capability, arguments...); });
  };
}

py::str word(const std::string& enumerator) { return py::str(enumerator).attr("lower")(); }

py::bytes logs(const Job& self, bool error, const std::string& frames) {
  std::string text;
  self.link->call([&](Client& client) {
    return Jobs(in_steps(client))
        .logs(
            self.capability,
            [&](const proto::Attempt&, Stream stream, std::string_view bytes) {
              if (error == (stream == Stream::err)) text += bytes;
              return Result<void>();
            },
            frames);
  });
  return text;
}

std::vector<proto::TaskStatus> tasks(const Job& self) {
  std::vector<proto::TaskStatus> all;
  self.link->call([&](Client& client) {
    return Jobs(client).tasks(self.capability, false, [&](const proto::TaskPage& page) {
      all.insert(all.end(), page.tasks().begin(), page.tasks().end());
      return Result<void>();
    });
  });
  return all;
}

uint32_t skip(const Job& self, std::string_view frames) {
  if (frames.empty()) raise({Code::invalid, "say which frames, or \"all\""});
  return method<Job>(&Jobs::skip)(self, frames == "all" ? "" : frames);
}

void bind_reports(py::module_& module) {
  py::class_<JobResult>(module, "Result", "How a job or a process ended.")
      .def_readonly("status", &JobResult::status)
      .def_property_readonly("stdout", [](const JobResult& self) { return py::bytes(self.out); })
      .def_property_readonly("stderr", [](const JobResult& self) { return py::bytes(self.err); })
      .def_property_readonly("node", [](const JobResult& self) { return str_from(self.node); })
      .def_property_readonly("reason", [](const JobResult& self) { return str_from(self.reason); })
      .def_property_readonly(
          "ending", [](const JobResult& self) { return word(proto::Ending::Cause_Name(self.cause)); })
      .def("__repr__", [](const py::object& self) {
        return py::str("Result(status={0.status}, ending={0.ending!r}, reason={0.reason!r}, node={0.node!r})")
            .format(self);
      });

  using Status = proto::JobStatus;
  py::class_<Status>(module, "JobStatus", "A job's progress at one moment.")
      .def_property_readonly("id", &Status::id)
      .def_property_readonly("name", [](const Status& self) { return str_from(self.name()); })
      .def_property_readonly("state",
                             [](const Status& self) { return word(proto::Progress_Name(self.state())); })
      .def_property_readonly("why", [](const Status& self) { return str_from(self.why()); })
      .def_property_readonly("paused", &Status::paused)
      .def_property_readonly("priority", &Status::priority)
      .def_property_readonly("tasks", &Status::tasks)
      .def_property_readonly("counts", [](const Status& self) {
        py::dict counts;
        for (int state = 0; state < std::min(self.counts_size(), proto::Progress_ARRAYSIZE); ++state) {
          counts[word(proto::Progress_Name(state))] = self.counts(state);
        }
        return counts;
      });

  using Task = proto::TaskStatus;
  py::class_<Task>(module, "Task", "One chunk of a job's frames at one moment.")
      .def_property_readonly("first_frame", &Task::first_frame)
      .def_property_readonly("last_frame", &Task::last_frame)
      .def_property_readonly("state",
                             [](const Task& self) { return word(proto::Progress_Name(self.state())); })
      .def_property_readonly("attempts", &Task::attempts)
      .def_property_readonly("node", [](const Task& self) { return str_from(self.node()); });

  using Processor = proto::ProcessorStatus;
  py::class_<Processor>(module, "Processor", "A processor's state and load at one moment.")
      .def_property_readonly("name", [](const Processor& self) { return str_from(self.name()); })
      .def_property_readonly("state",
                             [](const Processor& self) { return word(Processor::State_Name(self.state())); })
      .def_property_readonly("slots", &Processor::slots)
      .def_property_readonly("running", &Processor::running)
      .def_property_readonly("cores", &Processor::cores)
      .def_property_readonly("memory", &Processor::memory);
}

void bind_handles(py::module_& module) {
  py::class_<Job>(module, "Job", "A durably queued job.")
      .def_readonly("capability", &Job::capability)
      .def_property_readonly("id", [](const Job& self) { return sequence_of(self.capability.object); })
      .def(
          "wait", [](const Job& self, std::optional<double> timeout) { return wait<Jobs>(self, timeout); },
          "timeout"_a = py::none(), "Waits for its end. Raises OutcomeUnknown if its processor was lost.")
      .def("logs", logs, "stderr"_a = false, "frames"_a = "", "What every attempt has written so far.")
      .def("tasks", tasks)
      .def("status", method<Job>(&Jobs::status))
      .def("kill", method<Job>(&Jobs::kill), "Returns once its processes are gone or can change nothing.")
      .def("pause", method<Job>(&Jobs::pause), "No more tasks start; those running go on.")
      .def("resume", method<Job>(&Jobs::resume))
      .def("set_priority", method<Job>(&Jobs::set_priority), "priority"_a)
      .def("retry", method<Job>(&Jobs::retry), "frames"_a = "",
           "Runs failed frames again, and returns how many tasks.")
      .def("skip", skip, "frames"_a, "Counts frames, or \"all\", as done, and returns how many tasks.");

  py::class_<Process>(module, "Process", "A process on a named processor.")
      .def_readonly("capability", &Process::capability)
      .def(
          "wait",
          [](const Process& self, std::optional<double> timeout) { return wait<Processes>(self, timeout); },
          "timeout"_a = py::none())
      .def("signal", method<Process>(&Processes::signal), "number"_a)
      .def("kill", [](const Process& self) { method<Process> (&Processes::signal)(self, SIGKILL); })
      .def("pause", method<Process>(&Processes::pause))
      .def("resume", method<Process>(&Processes::resume));
}

std::vector<Job> jobs(const std::shared_ptr<Link>& link, size_t limit, bool unfinished) {
  std::vector<Job> found;
  for (const proto::JobStatus& job :
       link->call([&](Client& client) { return Jobs(in_steps(client)).list(limit, unfinished); })) {
    found.push_back({{link, value_or_raise(Capability::from_wire(job.capability()))}});
  }
  return found;
}

std::vector<proto::ProcessorStatus> processors(Link& link) {
  const proto::PoolStatus pool = link.call([](Client& client) { return Jobs(client).pool(); });
  return {pool.processors().begin(), pool.processors().end()};
}

void drain(Link& link, const std::string& node, bool undo) {
  link.call([&](Client& client) { return Jobs(client).drain(node, !undo); });
}

Capability create_segment(Link& link, int64_t size, const std::string& node) {
  if (size < 0) raise({Code::invalid, "the size must not be negative"});
  return link.call([&](Client& client) { return Processes(client).create_segment(node, size); });
}

void write(Link& link, const py::object& segment, int64_t offset, const py::object& data) {
  if (offset < 0) raise({Code::invalid, "the offset must not be negative"});
  link.call([&, text = text_from(segment), bytes = bytes_from(data)](Client& client) -> Result<void> {
    return Processes(for_transfer(client, bytes.size()))
        .write(WICK_TRY(capability_at(client, text)), offset, bytes);
  });
}

template <typename Kind>
Kind handle(const std::shared_ptr<Link>& link, const py::object& target) {
  const auto resolve = [text = text_from(target)](Client& client) { return capability_at(client, text); };
  return {{link, link->call(resolve)}};
}

}  // namespace

void bind_jobs(py::module_& module, LinkClass& link) {
  bind_reports(module);
  bind_handles(module);
  link.def("submit", submit, "argv"_a, "cwd"_a = "/", "env"_a = py::none(), "retries"_a = 0,
           "Queues a job durably. More keywords are the options of `wick submit`.")
      .def("job", handle<Job>, "cap"_a, "The job with that capability.")
      .def("jobs", jobs, "limit"_a = 1000, "unfinished"_a = false, "This login's jobs, the newest first.")
      .def("processors", processors)
      .def("drain", drain, "node"_a, "undo"_a = false, "Gives a processor no more work, or takes it back.")
      .def("spawn", spawn, "node"_a, "argv"_a, "cwd"_a = "/", "env"_a = py::none(),
           "Starts a process on that processor, with no queue.")
      .def("process", handle<Process>, "cap"_a, "The process with that capability.")
      .def("create_segment", create_segment, "size"_a, "node"_a = "p0",
           "Memory on a processor, until that restarts.")
      .def("write", write, "segment"_a, "offset"_a, "data"_a, "Changes the bytes of a segment.");
}

}  // namespace wick::python
