<?xml version="1.0" encoding="UTF-8"?>
<ruleset name="epochal" xmlns="http://pmd.sourceforge.net/ruleset/2.0.0">
  <description>Maven's default rules, apart from two that tests break on purpose.</description>
  <rule ref="rulesets/java/maven-pmd-plugin-default.xml">
    <exclude name="AvoidUsingHardCodedIP"/>
    <exclude name="EmptyCatchBlock"/>
    <exclude name="TooManyStaticImports"/>
  </rule>
  <rule ref="category/java/errorprone.xml/EmptyCatchBlock">
    <properties>
      <property name="allowCommentedBlocks" value="true"/>
    </properties>
  </rule>
</ruleset>
