# All that must exist before a tool such as clang-tidy can read the code.
add_custom_target(generated_sources)

# layercast_part(NAME [USES library...] [TESTS_USE library...])
#
# Builds the .cpp and .proto files in and below this folder of src/ into the library
# layercast::NAME, and those of the same folder of tests/ into the program tests/NAME_tests.
# A program's main.cpp is left out.
function(layercast_part name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "USES;TESTS_USE")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.h *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  set_property(GLOBAL APPEND PROPERTY LAYERCAST_PARTS layercast::${name})
  add_library(layercast_${name} STATIC ${sources})
  add_library(layercast::${name} ALIAS layercast_${name})
  set_target_properties(layercast_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(layercast_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(layercast_${name} PUBLIC ${arg_USES})
  layercast_messages(${name})
  layercast_tests(${name} layercast::${name} ${arg_TESTS_USE})
endfunction()

# Compiles src/FOLDER/X.proto, to be included as "FOLDER/X.pb.h".
function(layercast_messages name)
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS *.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(proto ${protos})
    file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${proto})
    cmake_path(REMOVE_EXTENSION stem)
    set(outputs ${generated}/${stem}.pb.h ${generated}/${stem}.pb.cc)
    add_custom_command(OUTPUT ${outputs} DEPENDS ${proto}
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated} ${proto})
    set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w)
    list(APPEND all_outputs ${outputs})
  endforeach()
  if(protos)
    add_custom_target(${name}_messages DEPENDS ${all_outputs})
    add_dependencies(generated_sources ${name}_messages)
    add_dependencies(layercast_${name} ${name}_messages)
    target_sources(layercast_${name} PRIVATE ${all_outputs})
    target_include_directories(layercast_${name} SYSTEM PUBLIC ${generated})
    target_link_libraries(layercast_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
endfunction()

function(layercast_tests name)
  file(RELATIVE_PATH folder ${PROJECT_SOURCE_DIR}/src ${CMAKE_CURRENT_SOURCE_DIR})
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/tests/${folder}/*.cpp)
  if(NOT LAYERCAST_TESTS OR NOT sources)
    return()
  endif()
  add_executable(${name}_tests ${sources})
  set_target_properties(${name}_tests PROPERTIES
    RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR}/tests)
  # Optimising the tests further would cost more time than it saves.
  target_compile_options(${name}_tests PRIVATE -O1)
  target_compile_definitions(${name}_tests PRIVATE
    LAYERCAST_EXAMPLES="${PROJECT_SOURCE_DIR}/examples")
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock_main rapidcheck)
  layercast_register_unit_tests(${name}_tests ${folder})
endfunction()
